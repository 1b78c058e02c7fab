# The target on default settings

**Question.** With the norm proof and the key holders' workers, does `million_real_scale` commit its first five rounds on default settings, with a median period of at most 165 s? What is the next bottleneck?

One machine cannot answer it: the servers have 60 cores, and the emulated phones need 96 more. A run of three small rounds on eight machines of two cores first checks the scripts, so that the large cluster does not wait for them.
