# `kick` and `top` could fail just after a start

> Area: serving. Status: current. Result: A shard subscribes before its thread is spawned.

**Found by** `audit::limits_what_they_refuse_and_kicks_are_recorded`, which failed once on a crowded machine with "request timed out".

These calls ask every shard. A shard subscribed to the questions only once its thread ran, so one that started late missed a question
that another shard's client had asked. The subscription is now made before the thread is spawned. It costs nothing.

The cause was found by reading: 150 further runs did not show it, and no test forces that order.
