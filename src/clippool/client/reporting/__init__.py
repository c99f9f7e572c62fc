"""Sending reports: `reporter` checks them, `outbox` queues them, and `sender` repeats them until answered."""
