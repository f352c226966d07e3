# Where the time goes at the full size

## Question

One host can give one role its real rate and fan-out, but not all roles at once, and its network is free. So before choosing what to speed up: on
60 shards and 200 routers on separate machines, at which share of the peak does release 0.2.0 stop keeping up, what are the machines doing until then,
and why are the slowest shards slow?
