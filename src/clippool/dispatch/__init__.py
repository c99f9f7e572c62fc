"""The asyncio shell around `clippool.scheduler`: it ties each task's scheduler to the reducers."""
