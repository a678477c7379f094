#include <stdio.h>
#include <stdlib.h>
#include <stddef.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <sys/user.h>
int main(int c,char**v){int t=atoi(v[1]),n=atoi(v[2]),s;if(ptrace(PTRACE_ATTACH,t,0,0)){perror("attach");return 1;}waitpid(t,&s,__WALL);
for(int i=0,sig=0;i<n;i++){printf("%lx\n",ptrace(PTRACE_PEEKUSER,t,offsetof(struct user_regs_struct,rip),0));ptrace(PTRACE_SINGLESTEP,t,0,sig);waitpid(t,&s,__WALL);sig=WSTOPSIG(s)==5?0:WSTOPSIG(s);}
ptrace(PTRACE_DETACH,t,0,0);}
