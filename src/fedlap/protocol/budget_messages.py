"""What is left of the clients' total privacy budgets."""

import msgspec

from fedlap.protocol.periods import PeriodLength

BUDGETS_PATH = "/operator/v1/budgets"  # GET ?period=NAME&period=NAME -> Budgets


class RemainingBudget(msgspec.Struct, frozen=True):
    """Running and queued jobs count with what they reserve."""

    period: str | None
    """None without a budget period."""
    charged_count: int
    median_epsilon: float
    min_epsilon: float
    """The largest privacy_epsilon that the median client, and every client, can still pay for in full."""
    is_estimate: bool = False
    """The figures describe a sample of the clients, so a few may have less than `min_epsilon`."""


class Budgets(msgspec.Struct, frozen=True):
    total_epsilon: float | None
    """None if the policy limits only each job."""
    budget_period: PeriodLength | None
    client_count: int
    remaining: tuple[RemainingBudget, ...] = ()
    cumulative_epsilon: float | None = None
    """Under a budget period, the bound for one client over all jobs and periods. None if none is known."""

    def describe_limits(self) -> str:
        if self.total_epsilon is None:
            return "The policy has no total limit: each job and its continuations have their own budget."
        unit = f" for the chats of each {self.budget_period}" if self.budget_period else ""
        text = f"A client has epsilon {self.total_epsilon:g}{unit}. Enrolled clients: {self.client_count:,}."
        if self.cumulative_epsilon:
            text += f" Over all jobs so far, a client's epsilon is at most {self.cumulative_epsilon:.2f}."
        elif self.budget_period and self.cumulative_epsilon is None:
            text += " No bound over all jobs is known: one may have had no noise, or its record is lost."
        return text

    def create_table(self) -> list[list[str]]:
        """Return the headings and a row for each period, or no row without a total limit."""
        rows = [
            [
                item.period or "all",
                f"{'about ' * item.is_estimate}{item.charged_count:,}",
                f"{'about ' * item.is_estimate}{item.median_epsilon:.2f}",
                f"{'at most ' * item.is_estimate}{item.min_epsilon:.2f}",
            ]
            for item in self.remaining
        ]
        return rows and [["chats", "charged clients", "median epsilon left", "least epsilon left"], *rows]
