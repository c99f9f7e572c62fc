"""How long results take on a real cluster, when many large jobs end at once. See `__main__`."""
