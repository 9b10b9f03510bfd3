# Overload queues
