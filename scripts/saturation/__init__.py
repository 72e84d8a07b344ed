"""The parts of bench-saturation.py, which plays many small machines on one large one.

cases      what is played, and the targets
trial      one run of one case
cluster    the nodes
fleets     the clients, and what they report
network    a namespace for each machine, joined by wire.c
namespaces what keeps a script apart from the machine
limits     each machine's share of a core, and its disk
sampler    what is read from outside, once a second
figures    what is worked out from a run
report     how that is printed
search     cases drawn from a seed
"""
