# Where the time goes

## Question for separate machines

The basin's 300 stations fit on one machine, but there they share its cores, its disk and a loopback interface without a real MTU. So one
machine cannot say what share of its time a station computes, sends or syncs, or which cells finish last for reasons of their own. Ten
2-core hosts with an MTU of 1,500 and one machine for the sensors and readers answer that. A second group runs four times the load.
