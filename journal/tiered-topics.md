# Tiered topics, the second attempt

## The drill's seeds

Chosen before any run of them: **7401, 7402 and 7403**, with the profile `tiered`. Seeds 1 and 2 were trials.
