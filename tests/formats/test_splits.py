"""However a file is split, `report` gives what `pool` gives, or refuses a part that cuts through a shard."""

import io
import json
import random
from functools import partial

import msgspec
import pytest

from clippool import formats
from clippool.formats.running import fitting
from clippool.model.errors import Invalid
from clippool.model.spec import Spec
from tests.commands import as_csv

pytestmark = pytest.mark.integration


def random_run(draw):
    """Rows, each with the shard that it is truly of, and the options that `pool` needs."""
    column = draw.choice(["task_id", "instance_id", "id", "shard", "meta.case"])
    label, models = draw.choice(["t{}", "{}"]), draw.choice(["A", "A", "AB"])
    suites = ["math", "swe", "web"][: draw.randint(1, 3)]
    has = {one for one in ("epoch", "worker", "gaps", "uneven", "cost", "retries") if draw.random() < 0.5}
    options = {"metrics": ("score", "cost") if "cost" in has else ()}
    options |= {"columns": {"task": column}} if "." in column else {}
    if len(models) > 1:
        options |= draw.choice([{"group_by": "model"}, {"where": (("model", "A"),)}])
    if "epoch" not in has or draw.random() < 0.3:
        options["repeats"] = "last" if "epoch" in has else draw.choice(["last", "rollouts"])
    tasks = [
        (model, suite, task) for model in models for suite in suites for task in range(draw.randint(3, 9))
    ]
    rows = []
    for model, suite, task in tasks:
        for epoch in range(draw.randint(1, 4) if "uneven" in has else 2):
            for attempt in range(1 + ("retries" in has and draw.random() < 0.2)):
                row = {"model": model, "suite": suite, column: label.format(task), "attempt": attempt}
                row["score"] = draw.choice([0, 0.5, 1, 1, None if "gaps" in has else 0])
                more = {"epoch": epoch, "worker": f"w{draw.randrange(3)}", "cost": draw.randint(1, 9) / 4}
                rows.append(((model, suite, task), row | {key: more[key] for key in more if key in has}))
    if draw.random() < 0.5:
        draw.shuffle(rows)
    return rows, options


def source(draw, rows):
    records = [row for _, row in rows]
    forms = [
        as_csv(",".join(records[0]), [row.values() for row in records]),
        json.dumps(records),
        "".join(json.dumps(row) + "\n" for row in records),
    ]
    return formats.Source(f"part{draw.random()}", partial(io.BytesIO, draw.choice(forms).encode()))


def sent(reports):
    batches = reports.by_source(1, 0, list(range(len(reports.plan.metrics))))
    return {int(row["shard"]): (provenance, row.tobytes()) for provenance, rows in batches for row in rows}


@pytest.mark.parametrize("seed", range(300))
def test_parts_give_the_reports_of_the_whole(seed):
    draw = random.Random(seed)
    rows, options = random_run(draw)
    whole = formats.read([source(draw, rows)], formats.Rules(**options))
    fields = whole.spec_fields() | fitting.fields_for_parts(whole, whole.spec_fields()) | {"deadline_s": 1}
    spec = msgspec.json.decode(json.dumps(fields), type=Spec)
    rules = fitting.rules_for(spec, formats.Rules(job="j"), True)  # no option is given again

    by_row, place, found = draw.random() < 0.4, {}, {}
    parts = [[] for _ in range(draw.choice([2, 3, 30]))]
    for at, (shard, row) in enumerate(rows):
        parts[place.setdefault(at if by_row else shard, draw.randrange(len(parts)))].append((shard, row))
    for part in filter(None, parts):
        shards = {shard for shard, _ in part}
        is_cut = len(part) < sum(shard in shards for shard, _ in rows)
        try:
            own = sent(fitting.fit(formats.read([source(draw, part)], rules), spec, None, False))
        except Invalid as error:
            assert "no row has" in str(error) or (is_cut and "--whole-shards" in str(error))
        else:
            assert own.items() <= sent(whole).items()
            found |= own
    assert by_row or found == sent(whole)
