"""The calibration's tables and plot."""

from itertools import groupby
from statistics import median

from benchmarks.calibration.families import HELD_OUT
from benchmarks.calibration.setups import FAULTS, HIDDEN, SHOWN

MAX_BIAS, MAX_RMSE, MIN_COVER, MAX_BOUND = 0.3, 1.15, 0.93, 1.0
MAX_ACCUSED, MAX_WIDTH = 0.03, 1.2
MAX_ERROR = {"report": 1.25, "worker": 1.25, "10%": 2.0}
MAX_CHANGE = 1.1
SAME_ERROR = 1.15  # two releases' errors in a cell differ by this much through chance
TITLES = {"report": "One lying report", "worker": "One lying worker", "10%": "A tenth of the workers lie"}
METHODS = {
    "ours": "clippool",
    "plain": "Plain mean",
    "naive": "Inverse variance",
    "statsmodels": "statsmodels",
}


def print_table(title, header, rows):
    print(f"\n### {title}\n")
    for cells in (header, ["---"] * len(header), *rows):
        print("| " + " | ".join(cells) + " |", flush=True)


def number(value, missed=False):
    text = f"{value:.2f}" if abs(value) < 10 else f"{value:.0f}" if abs(value) < 1e4 else f"{value:.0e}"
    return bold(text.replace("-0.00", "0.00"), missed)


def percent(share, missed=False):
    return bold(f"{100 * share:.0f}", missed)


def bold(text, missed):
    return f"**{text}**" if missed else text


def label(cell):
    return cell.family + " †" * (cell.family in HELD_OUT)


def layout(cell):
    return f"{cell.workers:,} workers" if cell.workers else "No ids"


def our_figures(row):
    ours, oracle = row["ours"], row["over_oracle"]
    return [
        number(ours["bias"], abs(ours["bias"]) >= MAX_BIAS),
        number(ours["rmse"], ours["rmse"] > MAX_RMSE),
        "" if oracle is None else number(oracle, oracle > MAX_RMSE),
        percent(row["interval"], row["interval"] < MIN_COVER),
        number(ours["stderr"]),
        number(row["bound"], row["bound"] >= MAX_BOUND),
        f"{100 * row['accused']:.1f}",
    ]


OUR_HEADER = ["Bias", "RMSE", "Over oracle", "Interval %", "Stderr", "Bound", "Accuses %"]


def print_honest(rows):
    first = next(iter(rows))
    header = ["Scores", *OUR_HEADER, "Plain mean %", "Inverse variance: RMSE, %", "statsmodels: RMSE, %"]
    lines = []
    for cell, row in rows.items():
        peers = (
            f"{number(row[peer]['rmse'])}, {percent(row[peer]['cover'])}" for peer in ("naive", "statsmodels")
        )
        lines.append([label(cell), *our_figures(row), percent(row["plain"]["cover"]), *peers])
        if other := row["other"]:
            lines[-1].append(
                ", ".join(map(number, (other["ours"]["bias"], other["ours"]["rmse"], other["bound"])))
            )
    header += ["Older: bias, RMSE, bound"] * bool(rows[first]["other"])
    print_table(f"Honest jobs: {first.shards:,} shards, {layout(first)}", header, lines)


def print_setups(rows):
    """Each entry is the bias, the % covered, the width, and the % of jobs that name an honest worker."""

    def entry(row, unbiased=False, narrow=False):
        if "bias" not in row:
            return ""
        figures = [
            number(row["bias"], unbiased and abs(row["bias"]) >= MAX_BIAS),
            percent(row["interval"], row["interval"] < MIN_COVER),
            number(row["width"], narrow and row["width"] > MAX_WIDTH),
            percent(row["accused"], unbiased and row["accused"] >= MAX_ACCUSED),
        ]
        return ", ".join(figures) + (f"; names it in {percent(row['named'])}" if row["named"] else "")

    for title, names in (("Ids show the suites", SHOWN), ("Ids show nothing", HIDDEN), ("Faults", FAULTS)):
        lines, header = [], []
        for name in names:
            own = {cell: row for cell, row in rows.items() if cell.family == name}
            header = [f"{cell.shards:,} shards" + ", groups" * bool(cell.declared) for cell in own]
            largest = max(cell.shards for cell in own)
            lines.append([name])
            for cell, row in own.items():
                grouped, held = bool(cell.declared), cell.shards == largest
                lines[-1].append(entry(row, held and (grouped or name in SHOWN), held and grouped))
            if other := next(iter(own.values()))["other"]:
                header.append(f"Older, {largest:,} shards")
                lines[-1].append(entry(other))
        print_table(f"Set-ups: {title.lower()}", ["Set-up", *header], lines)


def print_layouts(rows):
    lines = [[label(cell), layout(cell), *our_figures(row)] for cell, row in rows.items()]
    print_table("Honest jobs of 2,000 shards, by layout", ["Scores", "Layout", *OUR_HEADER], lines)


def print_attacks(rows):
    plain = {cell: row for cell, row in rows.items() if cell.dealing == "at random" and not cell.declared}
    for liars in TITLES:
        print_lies({cell: row for cell, row in plain.items() if cell.liars == liars})


def print_comparison(rows):
    lines = []
    for dealing, declared in dict.fromkeys((cell.dealing, cell.declared) for cell in rows):
        own = {
            cell: row for cell, row in rows.items() if (cell.dealing, cell.declared) == (dealing, declared)
        }
        ratios = {cell: row["error"] / row["other"]["error"] for cell, row in own.items()}
        widths = [row["width"] / row["other"]["width"] for row in own.values()]
        worst = max(ratios, key=ratios.get)
        better = sum(ratio < 1 / SAME_ERROR for ratio in ratios.values())
        worse = sum(ratio > SAME_ERROR for ratio in ratios.values())
        lines.append(
            [
                *(dealing, declared or "nothing", str(len(own)), str(better), bold(str(worse), worse)),
                *(number(median(ratios.values())), number(median(widths))),
                f"{number(ratios[worst])}: {worst.liars}, {worst.lie}, {layout(worst)}, {worst.family}",
            ]
        )
    header = ["Dealt", "Declared", "Cells", "Better", "Worse", "Median error", "Median width", "Worst error"]
    print_table("Liars, over the older release's figures", header, lines)


def print_changes(pairs):
    """The cells where the older release covered, and this one covers less or, with no liar, is worse."""

    def figures(row):
        return row["interval"], row["ours"]["rmse"] if "ours" in row else row["error"], row["width"]

    lines = []
    for cell, rows in pairs.items():
        old, new = map(figures, rows)
        is_worse = not cell.liars and max(new[1] / old[1], new[2] / old[2]) > MAX_CHANGE
        if old[0] >= MIN_COVER and (new[0] < MIN_COVER or is_worse):
            name = ", ".join(filter(None, (cell.family, cell.declared, cell.lie, cell.lie and cell.dealing)))
            changes = (f"{number(before)} to {number(after)}" for before, after in zip(old, new, strict=True))
            lines.append([name, f"{cell.shards:,}", layout(cell) * bool(cell.workers), *changes])
    header = ["Cell", "Shards", "Layout", "Coverage", "Error", "Width"]
    print_table(f"{len(lines)} of {len(pairs):,} cells are worse than the older release's", header, lines)


def print_lies(rows):
    """Each entry is the worst over the families: error, then % covered, % flagged and % named."""
    liars, layouts = next(iter(rows)).liars, list(dict.fromkeys(map(layout, rows)))
    lines = []
    for lie, of_lie in groupby(rows, lambda cell: cell.lie):
        lines.append([lie])
        for _, cells in groupby(of_lie, layout):
            results = [rows[cell] for cell in cells]
            error = max(result["error"] for result in results)
            shares = (
                percent(min(result[key] for result in results)) for key in ("interval", "flagged", "named")
            )
            lines[-1].append(f"{number(error, error > MAX_ERROR[liars])} ({', '.join(shares)})")
    print_table(TITLES[liars], ["Lie", *layouts], lines)
    wrongly = max(row["wrongly_named"] for row in rows.values())
    print(f"\nHonest workers named, per job, in the worst cell: {wrongly:.2f}.")


def print_search(moves):
    print(
        f"\nSearch on {len(moves):,} hostile jobs: {sum(move > 1 for move in moves)} moved past the bound. "
        f"The largest move was {max(moves):.9f} of it, and the median job's {median(moves):.2f}."
    )


def plot(rows, path):
    import matplotlib.pyplot as plt

    figure, (errors, covers) = plt.subplots(
        1, 2, figsize=(10, 0.19 * len(rows) + 1), sharey=True, layout="tight"
    )
    places = range(len(rows))
    styles = {
        "naive": ("x", "#d55e00"),
        "statsmodels": ("+", "#e69f00"),
        "plain": ("|", "#555"),
        "ours": ("o", "#0072b2"),
    }
    for method, (marker, colour) in styles.items():
        style = {"marker": marker, "color": colour, "s": 18, "label": METHODS[method]}
        errors.scatter([row[method]["rmse"] for row in rows.values()], places, **style)
        covers.scatter(
            [100 * (row["interval"] if method == "ours" else row[method]["cover"]) for row in rows.values()],
            places,
            **style,
        )
    errors.set(xscale="log", xlabel="RMSE over the plain mean's", ylim=(len(rows), -1))
    errors.set_yticks(places, [label(cell) for cell in rows], fontsize=8)
    covers.set(xlabel="Coverage of the 95% interval, %")
    for axes, target in ((errors, MAX_RMSE), (covers, 100 * MIN_COVER)):
        axes.axvline(target, color="#999", linewidth=0.8, linestyle=":")
        axes.grid(axis="y", linewidth=0.3)
    errors.legend(loc="lower left", bbox_to_anchor=(0, 1), ncols=4, fontsize=8, frameon=False).set_in_layout(
        False
    )
    figure.suptitle(" ")
    figure.savefig(path, dpi=110)
