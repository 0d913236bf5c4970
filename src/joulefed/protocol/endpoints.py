"""The operator API's endpoints. The server, the client and the OpenAPI description share this table."""

from dataclasses import dataclass
from typing import Generic, Literal, TypeVar

from joulefed.protocol import operator, sums
from joulefed.protocol.membership import Membership

GATE_STATUS_PATH = "/v1/gate"  # Served by the supervisor.
RELEASE_HEADER = "Joulefed-Release"  # A supervisor requires it from a replica.
GATEWAY_PATH = "/v1/gateway"
STREAM_PROTOCOL_NAME = "joulefed/1"  # A connection that negotiates it through ALPN carries frames, not HTTP.
MAX_STREAM_REQUEST_BYTES = 2**19  # A larger request is the body of a POST to `GATEWAY_PATH`.
MAX_STREAM_REPLY_BYTES = 2**25  # Twice the largest model.
MIN_VERSION_HEADER = "Joulefed-Min-Version"
# The generation of the client's member list. A worker with a higher one answers 409 with its list.
GENERATION_HEADER = "Joulefed-Member-Generation"
COMMAND_ID_HEADER = "Joulefed-Command-Id"
COMMAND_COUNT_HEADER = "Joulefed-Command-Count"
# The authority's hexadecimal signature of `build_restore_statement`, which a restored cluster requires.
SIGNATURE_HEADER = "Joulefed-Authority-Signature"

ParametersT = TypeVar("ParametersT", bound=operator.Parameters)
ResultT = TypeVar("ResultT")


@dataclass(frozen=True)
class Endpoint(Generic[ParametersT, ResultT]):
    """A `result_type` of `bytes` is sent as it is; any other is sent as JSON."""

    method: Literal["GET", "POST"]
    path: str
    parameters_type: type[ParametersT]
    result_type: type[ResultT]


HEALTH = Endpoint("GET", "/health", operator.Parameters, operator.Health)
METRICS = Endpoint("GET", "/metrics", operator.Parameters, bytes)
STATUS = Endpoint("GET", "/v1/status", operator.Parameters, operator.ClusterStatus)
ROUNDS = Endpoint("GET", "/v1/rounds", operator.RoundsQuery, operator.RoundHistory)
MODEL = Endpoint("GET", "/v1/model", operator.ModelQuery, bytes)
MODEL_COMPARISONS = Endpoint(
    "GET", "/v1/models/comparisons", operator.ComparisonQuery, operator.ModelComparisons
)
FLEET = Endpoint("GET", "/v1/fleet", operator.FleetQuery, operator.Fleet)
GATEWAY_GENERATIONS = Endpoint(
    "GET", "/v1/fleet/generations", operator.Parameters, operator.GatewayGenerations
)
SENSORS = Endpoint("GET", "/v1/sensors", operator.SensorQuery, operator.SensorList)
BATTERIES = Endpoint("GET", "/v1/batteries", operator.BatteryQuery, operator.BatteryList)
METADATA = Endpoint("GET", "/v1/log/metadata", operator.Parameters, bytes)
ARCHIVED_ROUND = Endpoint("GET", "/v1/round", operator.RoundQuery, operator.ArchivedRound)
ROUND_LEDGER = Endpoint("GET", "/v1/round/ledger", operator.LedgerQuery, bytes)
BLOB = Endpoint("GET", "/v1/log/blob", operator.BlobQuery, bytes)
PAUSE = Endpoint("POST", "/v1/pause", operator.Parameters, operator.ClusterStatus)
RESUME = Endpoint("POST", "/v1/resume", operator.Resumption, operator.ClusterStatus)
SETTINGS = Endpoint("POST", "/v1/settings", operator.SettingsChange, operator.ClusterStatus)
HOLD = Endpoint("POST", "/v1/hold", operator.Parameters, operator.ClusterStatus)
ADD_MODEL = Endpoint("POST", "/v1/models/add", operator.NewModel, operator.ClusterStatus)
SIGN = Endpoint("POST", "/v1/models/sign", operator.NewSignature, operator.ClusterStatus)
TRIAL = Endpoint("POST", "/v1/models/trial", operator.TrialChoice, operator.ClusterStatus)
PROMOTE = Endpoint("POST", "/v1/models/promote", operator.NamedModel, operator.ClusterStatus)
DEMOTE = Endpoint("POST", "/v1/models/demote", operator.NamedModel, operator.ClusterStatus)
RETIRE = Endpoint("POST", "/v1/models/retire", operator.NamedModel, operator.ClusterStatus)
ROLLBACK = Endpoint("POST", "/v1/model/rollback", operator.Rollback, operator.ClusterStatus)
UNPIN = Endpoint("POST", "/v1/model/unpin", operator.ModelChoice, operator.ClusterStatus)
PRUNE = Endpoint("POST", "/v1/model/prune", operator.VersionChoice, operator.ClusterStatus)
REVOKE = Endpoint("POST", "/v1/revocations", operator.Revocation, operator.ClusterStatus)
PAGE_CONTROL = Endpoint("POST", "/v1/revocations/pages", operator.ControlPaging, operator.Parameters)
RENEW = Endpoint("POST", "/v1/renewals", operator.Renewals, operator.ClusterStatus)
GROW = Endpoint("POST", "/v1/partitions", operator.Growth, operator.ClusterStatus)
OPEN_PORTS = Endpoint("POST", "/v1/partitions/ports", operator.Growth, operator.Parameters)
QUARANTINE = Endpoint("POST", "/v1/farms/quarantine", operator.FarmChoice, operator.ClusterStatus)
RELEASE = Endpoint("POST", "/v1/farms/release", operator.FarmChoice, operator.ClusterStatus)

# Served by the supervisors. Each returns the member list after the first step.
ADD_REPLICA = Endpoint("POST", "/v1/replicas/add", operator.NewReplica, Membership)
REMOVE_REPLICA = Endpoint("POST", "/v1/replicas/remove", operator.ReplicaRemoval, Membership)
REPLACE_REPLICA = Endpoint("POST", "/v1/replicas/replace", operator.ReplicaReplacement, Membership)
ADD_GROUP = Endpoint("POST", "/v1/groups/add", operator.NewGroup, Membership)
DRAIN_GROUP = Endpoint("POST", "/v1/groups/drain", operator.GroupDrain, Membership)

# Between replicas; the owner of a partition answers them.
PARTITION_FLEET = Endpoint("GET", "/v1/peer/fleet", operator.Parameters, operator.Fleet)
PARTITION_SENSORS = Endpoint("GET", "/v1/peer/sensors", operator.SensorQuery, operator.SensorList)
PARTITION_BATTERIES = Endpoint("GET", "/v1/peer/batteries", operator.BatteryQuery, operator.BatteryList)
PARTITION_LEDGER = Endpoint("GET", "/v1/peer/ledger", operator.LedgerQuery, bytes)
PARTITION_FIGURES = Endpoint("GET", "/v1/peer/figures", operator.Parameters, bytes)  # MessagePack.
PARTITION_SHARES = Endpoint("GET", "/v1/peer/shares", sums.SharesQuery, bytes)  # MessagePack.
PARTITION_SUMS = Endpoint("POST", "/v1/peer/sums", sums.SumsQuery, bytes)
PARTITION_CORRECTION = Endpoint("POST", "/v1/peer/correction", sums.CorrectionQuery, bytes)
