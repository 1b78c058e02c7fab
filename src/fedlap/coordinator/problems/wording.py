"""The words in which the problems of coordinators and of key holders differ."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Wording:
    """How the problems of one group of replicas are named."""

    noun: str
    code_prefix: str
    unreachable_code: str
    replace_command: str
    halt_message: str
    lost_majority_fix: str
    lost_record_fix: str
    merge_advice: str
    """What to do with the data of the history that does not continue."""
    branch_fix: str
    """With a field for the id of the replica whose history continues."""
    certificate_fix: str
    address_fix: str
    """What to do if the report's source still has a replica's former address."""


_KEY_HOLDER_RESET = (
    "stop all key holders, move their data directories away, start them, `fedlap key-holder merge` each "
    "intact one or repeat their revocations, cancel the job, and submit another --from it"
)
WORDINGS = {
    "coordinator": Wording(
        "coordinator",
        "",
        "coordinator_unreachable",
        "fedlap cluster replace",
        "Jobs are halted",
        "stop all coordinators, back this one up with --offline unless a backup is later, move every data "
        "directory away, and restore that backup",
        "stop all coordinators, move every data directory away, and restore the latest backup",
        "",
        # Aggregators and clients have seen the other history's epochs, so only a new lineage reaches them.
        "stop all coordinators, back up {} into a new directory with --offline, move every data directory "
        "away, and restore that backup",
        "Check the clocks. If the certificate has expired or names another host, run `fedlap cluster renew` "
        "and deploy that node. Otherwise copy the current ca.pem into your profile's ca_certificate.",
        "put its URL into your profile",
    ),
    "key-holder": Wording(
        "key holder",
        "key_holder_",
        "key_holder_unreachable",
        "fedlap key-holder replace",
        "Masked jobs are halted",
        _KEY_HOLDER_RESET,
        _KEY_HOLDER_RESET,
        " Either way, then run `fedlap key-holder merge` on every data directory of the dropped history, or "
        "clients regain the budget that they spent in it.",
        "stop all key holders, and start them on the data directories that belong to that of {}. Move one "
        "away if it has run beside the other history without halting",
        "Check the clocks. If the certificate has expired or names another host, run `fedlap key-holder "
        "renew` and deploy that node. Otherwise deploy a new grant to the cluster's nodes: run "
        "`fedlap cluster renew`, or `fedlap cluster add-key-holders --grant FILE`.",
        "deploy a new grant to the cluster's nodes",
    ),
}
