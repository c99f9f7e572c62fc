"""Runs a rendered chart's pods in Linux namespaces, in place of Kubernetes. The pods have only IPv6.

It must itself run in new network, mount and process namespaces, which take everything with them at the end.
"""

import asyncio
import contextlib
import itertools
import os
import shlex
import shutil
import ssl
import subprocess
import sysconfig
import threading
import urllib.request
from pathlib import Path

import psutil

from tests.deploy.mounts import publish
from tests.node.harness import eventually

PREFIX = "fd00:c11b::"
SERVICE_ADDRESS = f"{PREFIX}1"


def sh(script):
    subprocess.run(["sh", "-ec", script], check=True)


class Pods:
    def __init__(self, root, stateful_set, namespace, etcd):
        assert os.getpid() == 1, "it must have namespaces of its own"
        spec, release = stateful_set["spec"], stateful_set["metadata"]["name"]
        self.root, self.spec = root, spec["template"]["spec"]
        [self.container] = self.spec["containers"]
        self.names = [f"{release}-{spec['ordinals']['start'] + at}" for at in range(spec["replicas"])]
        self.hosts = {
            name: f"{name}.{spec['serviceName']}.{namespace}.svc.cluster.local" for name in self.names
        }
        self.service, self.port = f"{release}.{namespace}.svc", self.container["ports"][0]["containerPort"]
        self.addresses, self.ready, self._running, self._numbers = {}, set(), {}, itertools.count(10)
        self._path = f"{sysconfig.get_path('scripts')}:{Path(etcd).parent}:/usr/sbin:/usr/bin:/sbin:/bin"
        (root / "resolv.conf").write_text("nameserver ::1\n")
        (root / "hosts").touch()
        sh(f"""
            mount --bind {root}/hosts /etc/hosts; mount --bind {root}/resolv.conf /etc/resolv.conf
            mount -t tmpfs tmpfs /run; mount -t tmpfs tmpfs /var/lib
            mkdir -p {" ".join(mount["mountPath"] for mount in self.container["volumeMounts"])}
            ip link set lo up; ip link add switch address 02:00:00:00:00:01 type bridge mcast_snooping 0
            ip addr add {SERVICE_ADDRESS}/64 dev switch nodad; ip link set switch up
        """)
        threading.Thread(target=asyncio.run, args=[self._balance()], daemon=True).start()

    def set_secret(self, name, files):
        [volume] = [one for one in self.spec["volumes"] if one.get("secret", {}).get("secretName") == name]
        publish(self.root / volume["name"], files)

    def create(self, name):
        """A new pod has a new address, and an empty /dev/shm."""
        number = next(self._numbers)
        self.addresses[name] = f"{PREFIX}{number}"
        sh(f"""
            ip netns add {name}; ip link add to-{number} type veth peer name eth0 netns {name}
            ip link set to-{number} master switch up; ip -n {name} link set lo up
            ip -n {name} addr add {self.addresses[name]}/64 dev eth0 nodad; ip -n {name} link set eth0 up
        """)
        lines = [f"{address} {self.hosts[pod]}\n" for pod, address in self.addresses.items()]
        with open(self.root / "hosts", "r+") as hosts:  # it never shrinks, so no reader finds it empty
            hosts.writelines([f"{SERVICE_ADDRESS} {self.service}\n", *lines])
        self._start_container(name)

    def delete(self, name):
        self.ready.discard(name)
        self._first_process(name).terminate()
        assert self._running[name].wait(self.spec["terminationGracePeriodSeconds"]) == 0
        sh(f"ip -n {name} link delete eth0; ip netns delete {name}")
        shutil.rmtree(self.root / "pods" / name)

    def crash_container(self, name):
        self.ready.discard(name)
        self._first_process(name).kill()
        self._running[name].wait()
        self._start_container(name)

    def wait_ready(self, *names):
        for name, probe in itertools.product(names, ["startupProbe", "livenessProbe", "readinessProbe"]):
            eventually(lambda name=name, probe=probe: self._passes(name, probe), f"{probe} of {name}")
        self.ready.update(names)

    def exec(self, name, *command):
        return subprocess.check_output(self._in_container(name, command), env=self._env(name), text=True)

    def log(self, name):
        return (self.root / f"{name}.log").read_text()

    def volume(self, pod, name):
        declared = next((one for one in self.spec["volumes"] if one["name"] == name), None)
        if not declared:
            return self.root / "claims" / f"{name}-{pod}"
        return self.root / "pods" / pod / name if "emptyDir" in declared else self.root / name

    def _first_process(self, name):
        return psutil.Process(self._running[name].pid).children()[0]

    def _start_container(self, name):
        command = self._in_container(name, self.container["command"])
        with open(self.root / f"{name}.log", "ab") as log:
            self._running[name] = subprocess.Popen(command, env=self._env(name), stdout=log, stderr=log)

    def _env(self, name):
        fields = {"metadata.name": name}
        return {"PATH": self._path} | {
            one["name"]: one.get("value") or fields[one["valueFrom"]["fieldRef"]["fieldPath"]]
            for one in self.container["env"]
        }

    def _in_container(self, name, command):
        own, user = self.root / "pods" / name, self.spec["securityContext"]
        mounts = [(own / "shm", "/dev/shm", False), (own / "cgroup", "/sys/fs/cgroup", True)]
        for one in self.container["volumeMounts"]:
            mounts.append((self.volume(name, one["name"]), one["mountPath"], one.get("readOnly")))
        lines = []
        for source, target, is_read_only in mounts:
            source.mkdir(parents=True, exist_ok=True)
            lines.append(f"mount -n --bind {'-o ro' if is_read_only else ''} {source} {target}")
        self._write_limits(own / "cgroup")
        if self.container["securityContext"]["readOnlyRootFilesystem"]:
            lines.append("mount -n -o remount,bind,ro /")
        as_user = f"unshare --map-user={user['runAsUser']} --map-group={user['runAsGroup']}"
        lines += [f"cd {self.container['workingDir']}", f"exec {as_user} {shlex.join(command)}"]
        apart = [
            "nsenter",
            f"--net=/run/netns/{name}",
            "unshare",
            "--mount",
            "--pid",
            "--fork",
            "--mount-proc",
        ]
        return [*apart, "sh", "-ec", "\n".join(lines)]

    def _write_limits(self, folder):
        """Plain files, for both versions of cgroups. Nothing enforces them."""
        limits = self.container["resources"]["limits"]
        quota, memory = int(limits["cpu"].removesuffix("m")), int(limits["memory"].removesuffix("Mi")) << 20
        files = {"cpu.max": f"{quota} 1000", "cpu/cpu.cfs_quota_us": quota, "cpu/cpu.cfs_period_us": 1000}
        for name, value in (files | {"memory.max": memory, "memory/memory.limit_in_bytes": memory}).items():
            if not (folder / name).exists():
                (folder / name).parent.mkdir(exist_ok=True)
                (folder / name).write_text(f"{value}\n")

    def _passes(self, name, probe):
        """As the kubelet does, it calls the pod's address and checks no certificate."""
        get = self.container[probe]["httpGet"]
        url = f"{get['scheme'].lower()}://[{self.addresses[name]}]:{self.port}{get['path']}"
        assert self._running[name].poll() is None, self.log(name)
        with contextlib.suppress(OSError):
            urllib.request.urlopen(url, timeout=5, context=ssl._create_unverified_context()).close()
            return True

    async def _balance(self):
        """The service: each TCP connection goes to the next pod that is ready."""
        turns = itertools.count()

        async def copy(reader, writer):
            with contextlib.suppress(OSError), contextlib.closing(writer):
                while data := await reader.read(2**16):
                    writer.write(data)

        async def pass_on(reader, writer):
            with contextlib.suppress(OSError), contextlib.closing(writer):
                if ready := sorted(self.ready):
                    address = self.addresses[ready[next(turns) % len(ready)]]
                    from_pod, to_pod = await asyncio.open_connection(address, self.port)
                    await asyncio.gather(copy(reader, to_pod), copy(from_pod, writer))

        await (await asyncio.start_server(pass_on, SERVICE_ADDRESS, self.port)).serve_forever()
