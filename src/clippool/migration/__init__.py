"""Opens the data of release 0.3, which kept jobs in etcd. `steps` has the plan."""
