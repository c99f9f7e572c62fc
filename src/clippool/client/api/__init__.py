"""The clients and job handles that teams call, blocking and on asyncio."""
