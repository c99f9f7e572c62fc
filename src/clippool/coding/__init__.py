"""Reed-Solomon erasure codes for workers' messages, and the placement of their pieces on other workers."""
