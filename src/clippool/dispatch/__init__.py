"""The scheduler's I/O: it runs each task's scheduler inside one reducer process, that task's *leader*.

Workers' frames arrive at any reducer's `gate`, which passes them to the `leader`. `places` says which reducer
that is, `led_jobs` keeps its jobs in step with their replicas, and `draw_store` saves its changes to them.
"""
