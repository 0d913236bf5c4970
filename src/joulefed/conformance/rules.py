"""The rules of docs/reference/sensor-protocol.md that a gateway can observe, and their results."""

from enum import Enum, StrEnum

import msgspec


class Rule(Enum):
    """A value describes the rule. Its name in reports is the member's, in lower case."""

    MESSAGE_FORMAT = "Requests are valid CoAP, and their payloads follow the CDDL."
    KEYS = "Requests are protected with the keys of the sensor's id and secret."
    NEGOTIATION = "The sensor negotiates an ID Context, also after the gateway restarts."
    UNIQUE_NONCES = "No key and sequence number protect two different messages."
    AUTHENTIC_REPLIES = "A reply that fails verification has no effect."
    REPLACEMENT = "The sensor follows a hint to a higher key generation."
    FORGED_HINT = "A key generation is stored only after a response under it has been verified."
    NO_ROLLBACK = "The sensor never returns to a lower key generation."
    RETRANSMISSION = "An unanswered request is repeated unchanged, after at least 2 s."
    SEPARATE_RESPONSE = "A delayed response is awaited and acknowledged."
    DUPLICATES = "Repeated and old responses are ignored."
    REPORT_ORDER = "boot_count and sequence order the check-ins."
    PROFILE = "The profile is sent after a boot, and in answer to reason 13."
    SLEEP = "The sensor sleeps for wait_s, or else for next_round_after_s, and then checks in."
    BACKOFF = "After 5.03, a request is retried with backoff."
    JOB_STEPS = "A job's requests follow the protocol's order, at the job's gateway."
    ROUND_IDS = "Requests name the job's round, in 64 bits."
    AIRTIME = "A transfer reserves its airtime, and waits for it."
    SIZE_OPTION = "The first block of an upload has Size1."
    UPLOAD_LIMIT = "An upload keeps to upload_limit_bytes and raw_bytes."
    STORED_READINGS = "`stored` has the right checksum, and claims no rows that the gateway has denied."
    VERSIONS = "An update repeats the slice's version and blocks, and min_version is the highest served."
    TRAINING = "The update is finite, and for the built-in model it is the specified one."
    REFUSAL = "4.09 ends the job."
    SINGLE_TRANSFER = "A failed transfer is not repeated."
    SINGLE_JOB = "A round's job starts only once, also across a power cut."
    FAILOVER = "A check-in moves on from a silent gateway."


class Outcome(StrEnum):
    PASSED = "passed"
    BROKEN = "broken"
    NOT_CHECKED = "not checked"


class RuleResult(msgspec.Struct, frozen=True):
    rule: str
    outcome: Outcome
    description: str
    violation: str | None  # The first.


class Findings:
    def __init__(self) -> None:
        self._checked_rules: set[Rule] = set()
        self._violations: dict[Rule, str] = {}

    def check_rule(self, rule: Rule, is_met: bool, violation: str) -> bool:
        """Record one observation, and return `is_met`."""
        self._checked_rules.add(rule)
        if not is_met:
            self._violations.setdefault(rule, violation)
        return is_met

    def list_results(self) -> list[RuleResult]:
        return [
            RuleResult(rule.name.lower(), self._get_outcome(rule), rule.value, self._violations.get(rule))
            for rule in Rule
        ]

    def _get_outcome(self, rule: Rule) -> Outcome:
        if rule in self._violations:
            return Outcome.BROKEN
        return Outcome.PASSED if rule in self._checked_rules else Outcome.NOT_CHECKED
