"""A job's counted reports, as a list that can also be a table."""

import math
from typing import Any

from clippool.model.optional import library
from clippool.model.report import CountedReport, Measure

_COLUMNS = ("shard", "attempt", "estimate", "precision", "n", "worker", "unscored", "generation")
_NO_SCORE = Measure(math.nan, math.nan, 0)


class ReportList(list[CountedReport]):
    def to_pandas(self) -> Any:
        """One row for each report, and for each named metric the columns NAME.estimate, .precision and .n.

        No spread is a precision of inf, since pandas would make NaN of None, and that means no score.
        """
        pandas = library("pandas", "to_pandas")
        columns = {name: [getattr(report, name) for report in self] for name in _COLUMNS}
        for metric in dict.fromkeys(name for report in self for name in report.metrics or ()):
            measures = [(report.metrics or {}).get(metric, _NO_SCORE) for report in self]
            for name in Measure.__struct_fields__:
                columns[f"{metric}.{name}"] = [getattr(measure, name) for measure in measures]
        for name, column in columns.items():
            if name.rpartition(".")[2] == "precision":
                column[:] = [math.inf if value is None else value for value in column]
        return pandas.DataFrame(columns)
