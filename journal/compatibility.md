# Extensible messages and stored values

Release 0.1.0 decodes everything strictly. One added field in a reply made a gateway retry forever without a log line,
an added setting made `control` unreadable, and an added column broke the replay of earlier segments.

| question | options | choice |
| --- | --- | --- |
| where tolerance lives | a strict and a tolerant base class; a property of the decoder | The decoder. `Batch`, `SensorProfile` and `RoundSettings` occur both in requests or TOML files and in stored values, so classes would have needed twins. A value that fails strict decoding is decoded again without its unknown fields, so peers of one release pay nothing |
| omitting added fields | msgspec's `omit_defaults`; our own pass | Both. The first guess was that `omit_defaults` also shortens arrays; in msgspec 0.23 it does not. The pass is built once per type and skips types with nothing to omit. `omit_defaults` compares by identity, so a message's default must be `None`, a boolean, a small integer or empty |
| capabilities | a set of feature names; one number | One number, stored with the gateway's registry entry so that it survives a failover. All features of a release ship together, and a gateway that ignores unknown fields needs no name for each |
| batch digest | hash the received bytes; hash a canonical encoding | The canonical encoding, without defaults. Received bytes would have had to travel beside the batch through the queue, the stager and the outbox |
| plan columns | a version per change of a dtype; column names in each segment | Names, about 300 bytes a segment. An absent column is zero |
| mixed replicas | a release in `control`; a check between supervisors | The supervisors. 0.1.0 checks nothing, but it waits for peers that it cannot reach, so a newer supervisor refuses its requests. A value in `control` could be read only after joining etcd |

Commands of 0.1.0 cannot decode a later cluster's `status`, because `settings` has gained keys. Hiding keys by client
would have been code only for old programs, so the guide upgrades the workstation first.

A trainer is identified by its `module:factory` name. Changed code under the same name is not detected, and a sensor
states only its layout.
