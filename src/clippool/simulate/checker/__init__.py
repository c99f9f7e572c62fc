"""Checks a cluster from the outside: a load records every call, and rules test the record against the
promises.

It knows the service only as users do, and reads answers as plain JSON, so that a fault in the service's
own types cannot hide.
"""
