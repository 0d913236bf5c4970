"""Checks a history against the promises. Of joulefed it imports only the message and settings types."""

import msgspec

from tests.faults.checker.access import (
    check_pauses,
    check_quarantined_offers,
    check_quarantines,
    check_revocations,
)
from tests.faults.checker.budget import (
    check_budgets,
    check_capacities,
    check_cell_allowances,
    check_offer_budgets,
    check_profiles,
    check_single_jobs,
)
from tests.faults.checker.devices import (
    check_delivered_batches,
    check_device_batches,
    check_job_states,
    check_nonces,
    check_readings,
    check_relayed_jobs,
    check_uplinks,
    check_upload_sizes,
)
from tests.faults.checker.evidence import Evidence, Violation
from tests.faults.checker.forward import (
    check_fetched_blocks,
    check_rollbacks,
    check_round_statuses,
    check_version_order,
)
from tests.faults.checker.hand_overs import check_deliveries, check_hand_overs, check_openings
from tests.faults.checker.labels import check_labels
from tests.faults.checker.liveness import check_liveness
from tests.faults.checker.models import check_model_jobs, check_model_outcomes, select_model
from tests.faults.checker.saved import check_disk_scans, check_majority_sync, check_receipts, check_versions
from tests.faults.checker.shares import check_farm_counts, check_job_shares
from tests.faults.checker.standbys import check_standbys
from tests.faults.checker.whole import (
    check_acceptances,
    check_duplicates,
    check_final_answers,
    check_quorums,
    check_refusals,
    check_unavailable_updates,
)
from tests.faults.history import History

_CHECKS = (
    check_single_jobs,
    check_budgets,
    check_offer_budgets,
    check_hand_overs,
    check_deliveries,
    check_openings,
    check_profiles,
    check_capacities,
    check_cell_allowances,
    check_majority_sync,
    check_disk_scans,
    check_receipts,
    check_round_statuses,
    check_rollbacks,
    check_duplicates,
    check_acceptances,
    check_refusals,
    check_unavailable_updates,
    check_standbys,
    check_final_answers,
    check_relayed_jobs,
    check_job_states,
    check_device_batches,
    check_delivered_batches,
    check_nonces,
    check_readings,
    check_labels,
    check_upload_sizes,
    check_uplinks,
    check_liveness,
    check_farm_counts,
    check_job_shares,
    check_revocations,
    check_quarantines,
    check_quarantined_offers,
    check_pauses,
    check_model_outcomes,
    check_model_jobs,
)
_PER_MODEL_CHECKS = (check_versions, check_version_order, check_fetched_blocks, check_quorums)


def check_history(history: History) -> list[Violation]:
    evidence = Evidence(history)
    violations = [violation for check in _CHECKS for violation in check(evidence)]
    for model_id in (0, *history.added_models):
        selected = Evidence(select_model(history, model_id)) if history.added_models else evidence
        violations += (violation for check in _PER_MODEL_CHECKS for violation in check(selected))
    return violations


def find_violated_rules(encoded_history: bytes) -> set[str]:
    return {item.rule for item in check_history(msgspec.msgpack.decode(encoded_history, type=History))}
