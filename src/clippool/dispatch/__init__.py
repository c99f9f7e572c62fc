"""The scheduler's I/O: it runs each task's scheduler inside one reducer process, that task's *leader*.

Workers' frames arrive at any reducer's `gate`, which passes them to the `leader`. `leadership` and `places`
say which reducer that is, and `announcing` tells it of its jobs. `led_jobs` keeps those in step with their
replicas, and `draw_store` saves its changes to them.
"""
