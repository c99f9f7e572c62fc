"""What Inspect's calls of models have cost, in the units of `clippool.spend`."""

from inspect_ai.model import ModelUsage

from clippool.model.spending import Amounts, checked


def amounts_of(usage: ModelUsage) -> Amounts:
    """Inspect knows dollars only for a model whose prices it was given."""
    return checked({"tokens": usage.total_tokens, "dollars": usage.total_cost})
