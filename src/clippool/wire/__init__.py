"""Wire formats and connections: length-prefixed frames, TLS, and the messages of the SDK and of workers."""
