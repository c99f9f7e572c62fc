"""A file with a row for each task and tag, saved in any of the ways that a file of scores may be."""

import csv
import io
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from itertools import islice, product
from pathlib import Path

from clippool.analysis.evaluation import Evaluation
from clippool.formats.cells.headings import FALLBACKS
from clippool.formats.cells.selection import look_of
from clippool.formats.readers.delimited import MAX_TITLE_LINES, SEPARATORS
from clippool.formats.table import plain
from clippool.model.errors import Invalid
from clippool.model.samples import short_name

_IDS = (*FALLBACKS["task"], "shard")


def read_tags(path: Path, names: Sequence[str], job: Evaluation) -> tuple[dict[str, list[int]], list[str]]:
    """Each tag's shards, and the file's tasks that are none of the job's `names`.

    Tags that look alike are one, as it is most often spelled.
    """
    try:
        rows = list(_rows(path))
    except (UnicodeDecodeError, csv.Error) as error:
        raise Invalid(f"{path} is no CSV file in UTF-8: {error}") from None
    spellings = Counter(tag for _, tag in rows).most_common()
    usual = {look_of(tag): tag for tag, _ in reversed(spellings)}
    exact, loose = {name: at for at, name in enumerate(names)}, _by_loose_name(names, job)
    tags, unknown = dict[str, list[int]](), list[str]()
    for ids, tag in rows:
        shard = next((exact[id] for one in ids for id in (one, short_name(one)) if id in exact), None)
        found = [shard] if shard is not None else next(filter(None, map(loose.get, map(look_of, ids))), [])
        if len(found) > 1:
            raise Invalid(f"in {path}, {ids[0]!r} may be {names[found[0]]!r} or {names[found[1]]!r}")
        if not found:
            unknown.append(ids[0])
        elif tag:
            tags.setdefault(usual[look_of(tag)], []).append(found[0])
    return tags, unknown


def _by_loose_name(names: Sequence[str], job: Evaluation) -> dict[str, list[int]]:
    """A name may have its suite in front, and lm-eval's has a hash after its `doc_id`."""
    only_suite = min(job.suites) if len(job.suites) == 1 else ""
    shards, groups = defaultdict[str, list[int]](list), list(job.job.spec.groups or [only_suite])
    for shard, (name, at) in enumerate(zip(names, job.group.tolist(), strict=False)):
        own = name.removeprefix(f"{groups[at]}/")
        ids = [own, number] if (number := own.rpartition("/")[2].partition(":")[0]).isdecimal() else [own]
        whole = [*(f"{groups[at]}/{id}" for id in ids), *job.job_names[shard : shard + 1]]
        for one in set(map(look_of, [*ids, *whole])):
            shards[one].append(shard)
    return shards


def _rows(path: Path) -> Iterator[tuple[list[str], str]]:
    """The names by which each row may mean its task, the likeliest first, and its tag."""
    lines = list(io.StringIO(path.read_bytes().decode("utf-8-sig"), newline=""))
    for at, separator in product(range(min(len(lines), MAX_TITLE_LINES)), SEPARATORS):
        header = list(map(plain, next(csv.reader(lines[at : at + 1], delimiter=separator))))
        if "tag" in header and (ids := [one for one in _IDS if one in header]):
            break
    else:
        raise Invalid(f"{path} needs the columns task and tag, and begins with {''.join(lines[:1])!r:.200}")
    for cells in csv.reader(islice(lines, at + 1, None), delimiter=separator, skipinitialspace=True):
        if any((row := dict(zip(header, map(str.strip, cells), strict=False))).values()):
            id, task = row.get(ids[0], ""), row.get("task", "")
            is_within_task = (
                task and ids[0] != "task"
            )  # which is then a suite, or else the id only counts rows
            yield [f"{task}/{id}", task] if is_within_task else [id], row.get("tag", "")
