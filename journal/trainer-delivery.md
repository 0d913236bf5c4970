# Delivering trainers

An added model needed its module copied onto every gateway, where it ran with the gateway's rights. The daemon also unpickled its replies.

## The sandbox

| mechanism | where an unprivileged process has it | decision |
| --- | --- | --- |
| Landlock | Debian and Ubuntu; Docker's and Podman's default profiles allow it (moby/moby#43199, containers/common#1081). Not Raspberry Pi OS: its `bcm2711_defconfig` lacks it, and a report on Linux 6.18 confirms that (artalis-io/hull#444) | files, first choice |
| user and mount namespace | Debian and Raspberry Pi OS. Ubuntu 24.04 restricts it through AppArmor, and so do containers | files, second choice |
| seccomp | everywhere | network, processes, and what Landlock leaves open |
