"""For tests whose workers lie or differ. The shared cluster would doubt their names in other tests' jobs."""

import shutil

from clippool.node.local import LocalCluster


def own_cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), reducers=1) as running:
        yield running
    shutil.rmtree(running.dir)
